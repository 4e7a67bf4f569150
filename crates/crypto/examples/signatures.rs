//! Prints the median CPU time of each signature operation in microseconds, with warm caches and
//! after evicting them.

use std::hint::black_box;
use std::rc::Rc;
use std::time::Duration;

use hinterland_crypto::*;
use rand::seq::SliceRandom;
use rustix::time::{ClockId, clock_gettime};

const SAMPLE_COUNT: usize = 40;
const GROUP_SIZES: [usize; 8] = [1, 4, 24, 40, 100, 256, 512, 1_024];
/// Several times the size of an L2 cache.
const EVICTION_BYTES: usize = 8 << 20;
const CACHE_LINE_BYTES: usize = 64;

/// Prepares a new input and returns the operation to time.
type Case<'a> = Box<dyn FnMut() -> Operation<'a> + 'a>;
type Operation<'a> = Box<dyn FnOnce() + 'a>;

struct Validators {
    keys: Vec<VotingKey>,
    scheme: StandardScheme,
}

impl Validators {
    fn generate(count: usize) -> Self {
        let keys: Vec<_> = (0..count).map(|_| VotingKey::generate()).collect();
        let scheme = StandardScheme::new(keys.iter().map(|key| Some(key.public_key()))).unwrap();
        Self { keys, scheme }
    }

    /// Returns a random quorum with its votes for a new digest.
    fn create_votes(&self) -> (Vec<ValidatorIndex>, Hash, Vec<SignatureShare>) {
        let mut signers: Vec<_> = (0..self.keys.len() as u16).map(ValidatorIndex).collect();
        signers.shuffle(&mut rand::rng());
        signers.truncate(self.keys.len() * 2 / 3 + 1);
        let digest = Hash(rand::random());
        let keys = signers.iter().map(|signer| &self.keys[usize::from(signer.0)]);
        let shares = keys.map(|key| self.scheme.sign_share(key, &digest)).collect();
        (signers, digest, shares)
    }

    /// The verifier is a second scheme, which has signed the digest only if `has_voted`.
    fn create_certificate_case(&self, has_voted: bool) -> Case<'_> {
        let certificates = [(); SAMPLE_COUNT].map(|()| {
            let (signers, digest, shares) = self.create_votes();
            (signers, digest, self.scheme.aggregate_shares(&shares).unwrap())
        });
        let public_keys = self.keys.iter().map(|key| Some(key.public_key()));
        let verifier = Rc::new(StandardScheme::new(public_keys).unwrap());
        let mut certificates = certificates.into_iter().cycle();
        Box::new(move || {
            let (signers, digest, signature) = certificates.next().unwrap();
            let verifier = verifier.clone();
            if has_voted {
                verifier.sign_share(&self.keys[0], &digest);
            }
            Box::new(move || assert!(verifier.verify_aggregate(&signers, &digest, &signature)))
        })
    }

    fn create_aggregation_case(&self) -> Case<'_> {
        let (_, _, shares) = self.create_votes();
        Box::new(move || {
            let shares = shares.clone();
            Box::new(move || assert!(self.scheme.aggregate_shares(&shares).is_some()))
        })
    }

    fn create_signing_case(&self) -> Case<'_> {
        Box::new(move || {
            let digest = Hash(rand::random());
            Box::new(move || _ = black_box(self.scheme.sign_share(&self.keys[0], &digest)))
        })
    }
}

fn create_ed25519_case<'a>(
    scheme: &'a StandardScheme,
    keys: &'a [SigningKey],
    has_hints: bool,
) -> Case<'a> {
    Box::new(move || {
        let create_claim = |key: &SigningKey| {
            let public_key = key.public_key();
            let digest = Hash(rand::random());
            let signature = scheme.sign(key, &digest);
            let hint = SignatureHint::compute(&signature).filter(|_| has_hints);
            SignatureClaim { public_key, digest, signature, hint }
        };
        let claims: Vec<_> = keys.iter().map(create_claim).collect();
        Box::new(move || assert!(scheme.verify_all(&claims)))
    })
}

fn get_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}

/// Writes `eviction_bytes` of memory before each sample.
fn measure_median_us(case: &mut Case, eviction_bytes: usize) -> f64 {
    let mut buffer = vec![0u8; eviction_bytes];
    let mut samples = [(); SAMPLE_COUNT].map(|()| {
        let operation = case();
        black_box(&mut buffer).iter_mut().step_by(CACHE_LINE_BYTES).for_each(|byte| *byte ^= 1);
        let start = get_cpu_time();
        operation();
        get_cpu_time() - start
    });
    samples.sort();
    samples[samples.len() / 2].as_secs_f64() * 1e6
}

fn main() {
    let print_row = |name: String, mut case: Case| {
        let [warm, cold] = [0, EVICTION_BYTES].map(|bytes| measure_median_us(&mut case, bytes));
        println!("{name:44} {warm:8.1} {cold:8.1}");
    };
    println!("{:44} {:>8} {:>8}", "Operation", "Warm", "Cold");
    let small = Validators::generate(100);
    let large = Validators::generate(1_000);
    for count in GROUP_SIZES {
        let keys = Vec::from_iter((0..count).map(|_| SigningKey::generate()));
        for (has_hints, suffix) in [(false, ""), (true, " with hints")] {
            let case = create_ed25519_case(&small.scheme, &keys, has_hints);
            print_row(format!("Verify {count} Ed25519{suffix}"), case);
        }
    }
    print_row("Sign a vote".into(), small.create_signing_case());
    for validators in [&small, &large] {
        let name = format!("a certificate, n = {}", validators.keys.len());
        print_row(format!("Aggregate {name}"), validators.create_aggregation_case());
        print_row(format!("Verify {name}"), validators.create_certificate_case(false));
        print_row(format!("Verify {name}, after voting"), validators.create_certificate_case(true));
    }
}
