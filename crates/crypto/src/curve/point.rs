//! Points of the two curves, in the Zcash encoding.

use std::ops::{Add, Mul, Neg, Sub};
use std::ptr::null;
use std::sync::LazyLock;

use blst::*;
use zeroize::Zeroizing;

use super::Scalar;
use super::ifma::Backend;
use crate::work::{CurveOperation, record_operations};

/// The flag in the first byte of a compressed point.
const COMPRESSION_FLAG: u8 = 0x80;
/// Multiplication by this integer, `1 - z`, maps every point of the first curve into G1.
const G1_EFFECTIVE_COFACTOR: u64 = 0xd201_0000_0001_0001;
/// The cofactor of the second curve, big-endian.
const G2_COFACTOR_HEX: &str = "05d543a95414e7f1091d50792876a202cd91de4547085abaa68a205b2e5a7ddf\
                               a628f1cb4d9e82ef21537e293a6691ae1616ec6e786f0c70cf1c38e31c7238e5";

/// blst's decoders report the two points with x = 0, which are on the curve, as outside the group.
fn is_curve_point(status: BLST_ERROR) -> bool {
    matches!(status, BLST_ERROR::BLST_SUCCESS | BLST_ERROR::BLST_POINT_NOT_IN_GROUP)
}

macro_rules! define_group {
    (
        $projective:ident($raw:ident), $affine:ident($raw_affine:ident), $size:literal, $cofactor:expr,
        $generator:ident, $add:ident, $double:ident, $negate:ident, $multiply:ident,
        $to_affine:ident, $from_affine:ident, $batch_to_affine:ident, $sum:ident,
        $is_identity:ident, $in_subgroup:ident, $compress:ident, $decompress:ident,
        $serialize:ident, $deserialize:ident, $scratch_size:ident, $pippenger:ident
    ) => {
        /// A point in Jacobian coordinates. The default is the identity.
        #[derive(Clone, Copy, Default)]
        #[repr(transparent)]
        pub(crate) struct $projective(pub(super) $raw);

        /// A point in affine coordinates. The default is the identity.
        #[derive(Clone, Copy, Default, PartialEq, Eq)]
        #[repr(transparent)]
        pub(crate) struct $affine(pub(super) $raw_affine);

        impl zeroize::DefaultIsZeroes for $projective {}

        #[allow(dead_code, reason = "the protocol needs some operations on only one curve")]
        impl $projective {
            /// The approximate cost of an operation, as a multiple of its cost in G1.
            const RELATIVE_COST: usize = size_of::<$raw>() / size_of::<blst_p1>();

            pub fn get_generator() -> Self {
                // SAFETY: the function returns a pointer to a constant.
                Self(unsafe { *$generator() })
            }

            pub fn is_identity(&self) -> bool {
                // SAFETY: the pointer is a reference.
                unsafe { $is_identity(&self.0) }
            }

            pub fn is_in_subgroup(&self) -> bool {
                // SAFETY: the pointer is a reference.
                unsafe { $in_subgroup(&self.0) }
            }

            pub fn double(&self) -> Self {
                let mut result = Self::default();
                // SAFETY: both pointers are references.
                unsafe { $double(&mut result.0, &self.0) };
                result
            }

            pub fn to_affine(self) -> $affine {
                let mut result = $affine::default();
                // SAFETY: both pointers are references.
                unsafe { $to_affine(&mut result.0, &self.0) };
                result
            }

            pub fn compress(&self) -> [u8; $size] {
                self.to_affine().compress()
            }

            /// Converts with one field inversion in all.
            pub fn batch_to_affine(points: &[Self]) -> Vec<$affine> {
                let mut result = vec![$affine::default(); points.len()];
                if !points.is_empty() {
                    let input = [points.as_ptr().cast(), null()];
                    // SAFETY: both arrays hold `points.len()` transparent elements. A null second
                    // pointer tells blst that the input is contiguous.
                    unsafe { $batch_to_affine(result.as_mut_ptr().cast(), input.as_ptr(), points.len()) };
                }
                result
            }

            /// Multiplies any curve point by a public big-endian integer, in variable time.
            pub fn multiply_integer(&self, integer: &[u8]) -> Self {
                let bits = integer.iter().flat_map(|byte| (0..8).rev().map(move |bit| (byte >> bit) & 1));
                bits.fold(Self::default(), |sum, bit| if bit == 1 { sum.double() + *self } else { sum.double() })
            }

            /// Returns the component in the prime-order subgroup. This map is a homomorphism, so
            /// projecting a linear combination equals combining the projected points.
            pub fn project(self) -> Self {
                static COFACTOR: LazyLock<(Vec<u8>, Scalar)> = LazyLock::new(|| {
                    let big_endian: Vec<u8> = $cofactor;
                    let little_endian: Vec<u8> = big_endian.iter().rev().copied().collect();
                    (big_endian, Scalar::reduce_bytes(&little_endian).invert())
                });
                if self.is_in_subgroup() { self } else { self.multiply_integer(&COFACTOR.0) * COFACTOR.1 }
            }

            /// Adds any curve points, in variable time.
            pub fn sum<'a>(points: impl IntoIterator<Item = &'a $affine>) -> Self {
                let pointers: Vec<_> = points.into_iter().map(|point| &raw const point.0).collect();
                record_operations(CurveOperation::Addition, pointers.len() * Self::RELATIVE_COST);
                let mut result = Self::default();
                // SAFETY: `pointers` holds that many pointers, which are valid for `'a`.
                unsafe { $sum(&mut result.0, pointers.as_ptr(), pointers.len()) };
                result
            }

            /// See [`G1::combine`].
            pub(super) fn combine_portably(points: &[$affine], scalars: &[Scalar]) -> Self {
                assert_eq!(points.len(), scalars.len(), "one scalar for each point");
                // Below this count blst builds tables that assume points of large order.
                const MIN_BUCKET_METHOD_COUNT: usize = 32;
                if points.len() >= MIN_BUCKET_METHOD_COUNT {
                    return Self::call_pippenger(points, scalars);
                }
                let projected = points.iter().map(|point| Self::from(*point).project()).zip(scalars.iter().copied());
                let (points, scalars): (Vec<_>, Vec<_>) = projected.filter(|(point, _)| !point.is_identity()).unzip();
                match points[..] {
                    [] => Self::default(),
                    [point] => point * scalars[0],
                    _ => Self::call_pippenger(&Self::batch_to_affine(&points), &scalars),
                }
            }

            fn call_pippenger(points: &[$affine], scalars: &[Scalar]) -> Self {
                let integers: Vec<[u8; 32]> = scalars.iter().map(Scalar::encode).collect();
                let mut result = Self::default();
                // SAFETY: both arrays are contiguous and hold `points.len()` elements, and the
                // scratch buffer has the size that blst asks for.
                unsafe {
                    let mut scratch = vec![0; $scratch_size(points.len()).div_ceil(size_of::<limb_t>())];
                    $pippenger(
                        &mut result.0,
                        [points.as_ptr().cast(), null()].as_ptr(),
                        points.len(),
                        [integers.as_ptr().cast(), null()].as_ptr(),
                        255,
                        scratch.as_mut_ptr(),
                    );
                }
                result
            }
        }

        impl $affine {
            pub fn is_identity(&self) -> bool {
                *self == Self::default()
            }

            pub fn compress(&self) -> [u8; $size] {
                let mut bytes = [0; $size];
                // SAFETY: `bytes` has the size of a compressed point.
                unsafe { $compress(bytes.as_mut_ptr(), &self.0) };
                bytes
            }

            pub fn serialize(&self) -> [u8; 2 * $size] {
                let mut bytes = [0; 2 * $size];
                // SAFETY: `bytes` has the size of an uncompressed point.
                unsafe { $serialize(bytes.as_mut_ptr(), &self.0) };
                bytes
            }

            /// Decodes a compressed curve point without a subgroup check.
            pub fn decompress(bytes: &[u8; $size]) -> Option<Self> {
                let mut point = Self::default();
                // SAFETY: `bytes` has the size of a compressed point.
                let status = unsafe { $decompress(&mut point.0, bytes.as_ptr()) };
                is_curve_point(status).then_some(point)
            }

            /// Decodes an uncompressed curve point without a subgroup check.
            pub fn deserialize(bytes: &[u8; 2 * $size]) -> Option<Self> {
                if bytes[0] & COMPRESSION_FLAG != 0 {
                    return None;
                }
                let mut point = Self::default();
                // SAFETY: `bytes` has the size of an uncompressed point.
                let status = unsafe { $deserialize(&mut point.0, bytes.as_ptr()) };
                is_curve_point(status).then_some(point)
            }

            /// Decodes a compressed subgroup element other than the identity.
            pub fn decompress_valid(bytes: &[u8; $size]) -> Option<Self> {
                Self::decompress(bytes)
                    .filter(|point| !point.is_identity() && $projective::from(*point).is_in_subgroup())
            }
        }

        impl From<$affine> for $projective {
            fn from(point: $affine) -> Self {
                let mut result = Self::default();
                // SAFETY: both pointers are references.
                unsafe { $from_affine(&mut result.0, &point.0) };
                result
            }
        }

        impl Add for $projective {
            type Output = Self;
            fn add(self, other: Self) -> Self {
                let mut result = Self::default();
                // SAFETY: all pointers are references.
                unsafe { $add(&mut result.0, &self.0, &other.0) };
                result
            }
        }

        impl Neg for $projective {
            type Output = Self;
            fn neg(mut self) -> Self {
                // SAFETY: the pointer is a reference.
                unsafe { $negate(&mut self.0, true) };
                self
            }
        }

        impl Sub for $projective {
            type Output = Self;
            fn sub(self, other: Self) -> Self {
                self.add(-other)
            }
        }

        /// Constant-time multiplication. The point must be in the subgroup.
        impl Mul<Scalar> for $projective {
            type Output = Self;
            fn mul(self, scalar: Scalar) -> Self {
                record_operations(CurveOperation::Multiplication, Self::RELATIVE_COST);
                let (mut result, integer) = (Self::default(), Zeroizing::new(scalar.encode()));
                // SAFETY: `integer` holds 255 bits, and the other pointers are references.
                unsafe { $multiply(&mut result.0, &self.0, integer.as_ptr(), 255) };
                result
            }
        }
    };
}

define_group! {
    G1(blst_p1), G1Affine(blst_p1_affine), 48, G1_EFFECTIVE_COFACTOR.to_be_bytes().to_vec(),
    blst_p1_generator, blst_p1_add_or_double, blst_p1_double, blst_p1_cneg, blst_p1_mult,
    blst_p1_to_affine, blst_p1_from_affine, blst_p1s_to_affine, blst_p1s_add,
    blst_p1_is_inf, blst_p1_in_g1, blst_p1_affine_compress, blst_p1_uncompress,
    blst_p1_affine_serialize, blst_p1_deserialize, blst_p1s_mult_pippenger_scratch_sizeof,
    blst_p1s_mult_pippenger
}

define_group! {
    G2(blst_p2), G2Affine(blst_p2_affine), 96, hex::decode(G2_COFACTOR_HEX).expect("the constant is hex"),
    blst_p2_generator, blst_p2_add_or_double, blst_p2_double, blst_p2_cneg, blst_p2_mult,
    blst_p2_to_affine, blst_p2_from_affine, blst_p2s_to_affine, blst_p2s_add,
    blst_p2_is_inf, blst_p2_in_g2, blst_p2_affine_compress, blst_p2_uncompress,
    blst_p2_affine_serialize, blst_p2_deserialize, blst_p2s_mult_pippenger_scratch_sizeof,
    blst_p2s_mult_pippenger
}

impl G1 {
    /// Like `self * scalar`, on the vector backend if it is available. The time does not depend on
    /// `scalar`, which `trace_tests.rs` checks for the compiled code.
    pub fn multiply_secret(self, scalar: &Scalar) -> Self {
        let Some(backend) = Backend::detect() else { return self * *scalar };
        record_operations(CurveOperation::Multiplication, 1);
        backend.multiply_secret(&self, scalar)
    }

    /// Like [`G1::is_in_subgroup`], on the vector backend if it is available.
    pub fn check_subgroup(&self) -> bool {
        Backend::detect()
            .map_or_else(|| self.is_in_subgroup(), |backend| backend.check_subgroup(self))
    }

    /// Hashes `prefix ‖ message` into the subgroup (RFC 9380) under the separation tag `domain`.
    pub fn hash(domain: &[u8], prefix: &[u8], message: &[u8]) -> Self {
        crate::memo::memoize("hash", (domain, prefix, message), || {
            Self::map_message(domain, prefix, message)
        })
    }

    fn map_message(domain: &[u8], prefix: &[u8], message: &[u8]) -> Self {
        record_operations(CurveOperation::Hash, 1);
        let mut result = Self::default();
        // SAFETY: every length is that of its slice.
        unsafe {
            blst_hash_to_g1(
                &mut result.0,
                message.as_ptr(),
                message.len(),
                domain.as_ptr(),
                domain.len(),
                prefix.as_ptr(),
                prefix.len(),
            );
        }
        result
    }
}
