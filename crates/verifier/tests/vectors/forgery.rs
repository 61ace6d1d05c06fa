//! Invalid signatures, most of which satisfy the pairing equation of a careless verifier.

use blst::min_sig::{AggregatePublicKey, AggregateSignature, PublicKey, SecretKey, Signature};
use handoff_crypto::{GroupKey, THRESHOLD_CIPHERSUITE, ThresholdSignature};

const SUBGROUP_ORDER_HEX: &str = "73eda753299d7d483339d80809a1d80553bda402fffe5bfeffffffff00000001";
const MODULUS_HEX: &str = "1a0111ea397fe69a4b1ba7b6434bacd764774b84f38512bf\
                           6730d2a0f6b0f6241eabfffeb153ffffb9feffffffffaaab";
pub const COMPRESSION_FLAG: u8 = 0x80;
const INFINITY_FLAG: u8 = 0x40;
const SIGN_FLAG: u8 = 0x20;

pub fn join_points(point_s: &[u8], point_r: &[u8]) -> ThresholdSignature {
    ThresholdSignature([point_s, point_r].concat().try_into().expect("48 and 96 bytes"))
}

pub fn encode_infinity<const N: usize>() -> [u8; N] {
    std::array::from_fn(|index| if index == 0 { COMPRESSION_FLAG | INFINITY_FLAG } else { 0 })
}

/// Returns the compressed encoding with the smallest positive `x` that satisfies `predicate`.
pub fn find_encoding<const N: usize>(predicate: impl Fn(&[u8]) -> bool) -> [u8; N] {
    let encode_x = |x| {
        let mut bytes = [0; N];
        (bytes[0], bytes[N - 1]) = (COMPRESSION_FLAG, x);
        bytes
    };
    (1..=u8::MAX).map(encode_x).find(|bytes| predicate(bytes)).expect("half of all x qualify")
}

pub fn negate_key(mut key: GroupKey) -> GroupKey {
    key.0[0] ^= SIGN_FLAG;
    key
}

/// Returns `(x·H(message), x·g2)` for one fixed scalar `x`.
pub fn sign_with_known_scalar(message: &[u8]) -> ([u8; 48], [u8; 96]) {
    let scalar = SecretKey::key_gen(&[1; 32], &[]).expect("the key material has 32 bytes");
    (scalar.sign(message, THRESHOLD_CIPHERSUITE, &[]).compress(), scalar.sk_to_pk().compress())
}

/// Returns `(x·H(message), x·g2 − V)`, which is valid if `message` is taken as the base message.
pub fn forge_signature(key: GroupKey, message: &[u8]) -> ThresholdSignature {
    let (point_s, point_r) = sign_with_known_scalar(message);
    let sum = AggregatePublicKey::aggregate_serialized(&[&point_r, &negate_key(key).0], true);
    let point_r = sum.expect("both points are in G2").to_public_key();
    let (key, signature) = (PublicKey::uncompress(&key.0), Signature::uncompress(&point_s));
    let keys = [&key.expect("the key is a point"), &point_r];
    let result = signature.expect("S is a point").aggregate_verify(
        true,
        &[message, message],
        THRESHOLD_CIPHERSUITE,
        &keys,
        true,
    );
    assert_eq!(result, blst::BLST_ERROR::BLST_SUCCESS, "AggregateVerify accepts the forgery");
    join_points(&point_s, &point_r.compress())
}

/// Adds to `S` a point whose order divides the cofactor. The pairing does not change.
pub fn add_cofactor_point(signature: &ThresholdSignature) -> ThresholdSignature {
    let decode_point = |bytes: &[u8]| {
        AggregateSignature::from_signature(&Signature::uncompress(bytes).expect("a curve point"))
    };
    let point = decode_point(&find_encoding::<48>(|bytes| Signature::uncompress(bytes).is_ok()));
    let mut product = decode_point(&encode_infinity::<48>());
    for byte in hex::decode(SUBGROUP_ORDER_HEX).expect("hex digits") {
        for bit in (0..8).rev() {
            product.add_aggregate(&{ product });
            if byte >> bit & 1 == 1 {
                product.add_aggregate(&point);
            }
        }
    }
    product.add_aggregate(&decode_point(&signature.0[..48]));
    assert!(!product.to_signature().subgroup_check());
    join_points(&product.to_signature().compress(), &signature.0[48..])
}

/// Adds the field modulus to `x.c0` of `R`, which has no flag bits and so always has capacity for it.
pub fn add_modulus(mut signature: ThresholdSignature) -> ThresholdSignature {
    let modulus = hex::decode(MODULUS_HEX).expect("hex digits");
    let mut carry = false;
    for (byte, addend) in signature.0[96..].iter_mut().zip(modulus).rev() {
        (*byte, carry) = byte.carrying_add(addend, carry);
    }
    signature
}
