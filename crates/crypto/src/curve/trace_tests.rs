//! Checks that the compiled multiplications of secrets are constant-time.
//!
//! The processor's trap flag stops the thread after each instruction. A trace is the hash of each
//! instruction's address and of the memory addresses that it accesses, and must not depend on a secret.

use std::arch::asm;
use std::cell::RefCell;
use std::hash::{DefaultHasher, Hasher};
use std::hint::black_box;

use iced_x86::{Decoder, DecoderOptions, InstructionInfoFactory, Mnemonic, Register};

use super::fixed_base::FixedBase;
use super::ifma::Backend;
use super::{G1, Scalar};
use crate::Randomness;

const TRAP_FLAG: u64 = 1 << 8;
const MAX_INSTRUCTION_BYTES: usize = 15;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Trace {
    hash: u64,
    instruction_count: usize,
    /// Divisions, gathers and masked memory accesses, whose time can depend on more than an address.
    variable_time_count: usize,
}

struct Tracer {
    trace: Trace,
    hasher: DefaultHasher,
    factory: InstructionInfoFactory,
}

thread_local! {
    static TRACER: RefCell<Option<Tracer>> = const { RefCell::new(None) };
}

/// Returns `None` for a vector register. A segment's base is the same in every trace of a thread.
fn read_register(register: Register, registers: &[libc::greg_t]) -> Option<u64> {
    use libc::{REG_R8, REG_RAX, REG_RBP, REG_RBX, REG_RCX, REG_RDI, REG_RDX, REG_RSI, REG_RSP};
    let legacy_indices = [REG_RAX, REG_RCX, REG_RDX, REG_RBX, REG_RSP, REG_RBP, REG_RSI, REG_RDI];
    if !register.is_gpr() {
        return register.is_segment_register().then_some(0);
    }
    let number = register.full_register().number();
    let index = legacy_indices.get(number).copied().unwrap_or(REG_R8 + number as i32 - 8);
    Some(registers[index as usize] as u64)
}

impl Tracer {
    fn record_instruction(&mut self, code: &[u8], registers: &[libc::greg_t]) {
        let address = code.as_ptr() as u64;
        let instruction = Decoder::with_ip(64, code, address, DecoderOptions::NONE).decode();
        self.hasher.write_u64(address);
        let mut is_variable_time = instruction.is_invalid()
            || matches!(instruction.mnemonic(), Mnemonic::Div | Mnemonic::Idiv);
        for access in self.factory.info(&instruction).used_memory() {
            let target =
                access.virtual_address(0, |register, _, _| read_register(register, registers));
            self.hasher.write_u64(target.unwrap_or(0));
            is_variable_time |= target.is_none() || instruction.has_op_mask();
        }
        self.trace.instruction_count += 1;
        self.trace.variable_time_count += usize::from(is_variable_time);
    }
}

extern "C" fn handle_trap(_: i32, _: *mut libc::siginfo_t, context: *mut libc::ucontext_t) {
    // SAFETY: the kernel passes a valid context, whose instruction pointer is in mapped code.
    let (code, registers) = unsafe {
        let registers = &(*context).uc_mcontext.gregs;
        let address = registers[libc::REG_RIP as usize] as *const u8;
        (std::slice::from_raw_parts(address, MAX_INSTRUCTION_BYTES), registers)
    };
    TRACER.with_borrow_mut(|tracer| {
        tracer.as_mut().expect("a trace is running").record_instruction(code, registers)
    });
}

/// `operation` must not allocate.
#[inline(never)]
fn record_trace(operation: &mut dyn FnMut()) -> Trace {
    // Lazy initialization and dynamic linking happen before the trace.
    operation();
    let (hasher, factory) = (DefaultHasher::new(), InstructionInfoFactory::new());
    TRACER.set(Some(Tracer { trace: Trace::default(), hasher, factory }));
    // SAFETY: the handler has the signature that `SA_SIGINFO` requires, and only this thread traps.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        (action.sa_sigaction, action.sa_flags) =
            (handle_trap as *const () as usize, libc::SA_SIGINFO);
        assert_eq!(libc::sigaction(libc::SIGTRAP, &action, std::ptr::null_mut()), 0);
        asm!("pushfq", "or qword ptr [rsp], {}", "popfq", const TRAP_FLAG);
        operation();
        asm!("pushfq", "btr qword ptr [rsp], {}", "popfq", const TRAP_FLAG.ilog2());
    }
    let Tracer { trace, hasher, .. } = TRACER.take().expect("a trace is running");
    Trace { hash: hasher.finish(), ..trace }
}

/// Traces `operation` on zeros, on extreme digits and on random scalars, all at one address.
fn record_traces(operation: impl Fn(&[Scalar; 16])) -> Vec<Trace> {
    let randomness = &mut Randomness::from_seed(8);
    let get_extreme = |index: usize| match index % 2 {
        0 => -Scalar::from_index(index / 2 + 1),
        _ => Scalar::from_index(index / 2 + 13),
    };
    let random = std::array::from_fn(|_| Scalar::sample(randomness));
    let inputs = vec![[Scalar::default(); 16], std::array::from_fn(get_extreme), random];
    let mut secrets = Box::new(inputs[0]);
    let mut traces = Vec::new();
    for input in black_box(inputs) {
        *secrets = input;
        traces.push(record_trace(&mut || operation(black_box(&secrets))));
    }
    traces
}

fn assert_constant_time(operation: impl Fn(&[Scalar; 16])) {
    let traces = record_traces(operation);
    assert!(traces[0].instruction_count > 100_000, "the trace is incomplete: {traces:?}");
    assert_eq!(traces, [Trace { variable_time_count: 0, ..traces[0] }; 3]);
}

#[test]
fn a_trace_shows_a_secret_branch_and_a_secret_index() {
    let get_byte = |secrets: &[Scalar; 16]| usize::from(secrets[1].encode()[0]);
    let traces =
        record_traces(|secrets| (0..get_byte(secrets)).for_each(|index| _ = black_box(index)));
    assert_ne!(traces[0].instruction_count, traces[1].instruction_count);
    let table = [0_u8; 256];
    let traces = record_traces(|secrets| _ = black_box(black_box(&table)[get_byte(secrets)]));
    assert_eq!(traces[0].instruction_count, traces[1].instruction_count);
    assert_ne!(traces[0].hash, traces[1].hash);
}

#[test]
fn fixed_base_multiplication_is_constant_time() {
    let (table, sum) = (FixedBase::new(G1::get_generator()), G1::get_generator());
    assert_constant_time(|secrets| _ = black_box(table.add_multiple(sum, &secrets[0])));
}

#[test]
#[ignore = "requires AVX-512 IFMA"]
fn vector_pair_multiplication_is_constant_time() {
    let backend = Backend::detect().expect("this test requires AVX-512 IFMA");
    let points = [1, 2, 3, 4, 5, 6, 7, 8]
        .map(|index| (G1::get_generator() * Scalar::from_index(index)).to_affine());
    assert_constant_time(|secrets| {
        let (base_scalars, scalars) = secrets.split_at(points.len());
        let products = &mut [G1::default(); 8];
        backend.multiply_pairs((points[0], base_scalars), (&points, scalars), products);
        black_box(products);
    });
}

#[test]
#[ignore = "requires AVX-512 IFMA"]
fn vector_secret_multiplication_is_constant_time() {
    let backend = Backend::detect().expect("this test requires AVX-512 IFMA");
    let point = G1::get_generator() * Scalar::from_index(5);
    assert_constant_time(|secrets| _ = black_box(backend.multiply_secret(&point, &secrets[0])));
}
