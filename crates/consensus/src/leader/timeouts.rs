//! Aggregates timeouts. Every leader does so in every term, so one honest leader suffices.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use hinterland_types::{Chain, Role, Term, TimeoutCertificate, TimeoutData, ValidatorIndex};

use super::collector::{SignatureCollector, Suspects};
use crate::context::{Context, PeerError, Ticker};
use crate::replica::Certificates;
use crate::{Instant, Message, Timeout};

/// An honest validator asks for at most this many terms at once, besides those of dedicated leaders.
const MAX_OTHER_TARGET_COUNT: usize = 6;

/// The timeouts for one term.
struct TimeoutSet {
    collector: SignatureCollector,
    join_certificate: Option<Arc<TimeoutCertificate>>,
    join_resend: Ticker,
    suspect_check: Ticker,
}

#[derive(Default)]
pub(crate) struct TimeoutAggregator {
    sets: BTreeMap<Term, Box<TimeoutSet>>,
    /// Each validator's latest targets with their times, oldest first. `sets` holds the shares of no others.
    recent_terms: BTreeMap<ValidatorIndex, VecDeque<(Term, Instant)>>,
}

/// Returns whether an honest validator with the certificates of `certificates` may ask for `term`.
fn is_needed(chain: &Chain, certificates: &Certificates, term: Term) -> bool {
    let current = certificates.term();
    let height = certificates.final_block().height.max(current.get_height());
    let is_handover = current.is_attempt() && !term.is_attempt() && term.get_height() <= height;
    // The next leader's term is within two rotations, and the first responsive one's a cycle later.
    let rotation_count = 2 + chain.count_nodes(Role::Producer) as u64;
    let is_near = term.0 <= current.0 + rotation_count * chain.rotation_length();
    term > current && (is_near || is_handover || term == Term::for_first_attempt(height))
}

impl TimeoutAggregator {
    pub fn handle_timeout(
        &mut self,
        context: &mut Context,
        certificates: &mut Certificates,
        suspects: &Suspects,
        sender: ValidatorIndex,
        timeout: &Timeout,
    ) -> Result<(), PeerError> {
        let chain = context.chain;
        certificates.merge(chain, &timeout.progress)?;
        if certificates.is_ahead_of(&timeout.progress) {
            context.send(sender.into(), certificates.create_message());
        }

        if is_needed(chain, certificates, timeout.term) {
            let now = context.now.monotonic;
            let recent = self.recent_terms.entry(sender).or_default();
            recent.retain(|&(term, _)| term != timeout.term);
            recent.push_back((timeout.term, now));
            let data = TimeoutData { epoch: chain.epoch(), term: timeout.term };
            let set = self.sets.entry(timeout.term).or_insert_with(|| {
                Box::new(TimeoutSet {
                    collector: SignatureCollector::new(chain, &data),
                    join_certificate: None,
                    join_resend: Ticker::default(),
                    suspect_check: Ticker::starting_at(now + context.timing.resend_interval),
                })
            });
            set.collector.insert_share(sender, timeout.share, suspects);
        }
        Ok(())
    }

    pub fn poll_certificate(
        &mut self,
        context: &mut Context,
        certificates: &mut Certificates,
        suspects: &mut Suspects,
    ) {
        let chain = context.chain;
        let interval = context.timing.resend_interval;
        // A validator repeats a timeout while its cause lasts. Without the expiry, heartbeats that
        // different validators lose at different times would add up to a certificate.
        let max_count = chain.count_nodes(Role::Leader) + MAX_OTHER_TARGET_COUNT;
        self.recent_terms.retain(|&sender, recent| {
            while let Some(&(oldest, sent_at)) = recent.front()
                && (recent.len() > max_count || context.is_due(sent_at + interval * 4))
            {
                recent.pop_front();
                self.sets.retain(|&term, set| term != oldest || set.collector.remove_share(sender));
            }
            !recent.is_empty()
        });
        self.sets.retain(|&term, _| is_needed(chain, certificates, term));

        for (&term, set) in self.sets.iter_mut().rev() {
            let data = TimeoutData { epoch: chain.epoch(), term };
            if set.suspect_check.poll_tick(context, interval) {
                set.collector.verify_suspects(chain, chain.fault_threshold() + 1, suspects);
            }
            let mut aggregate = |threshold| {
                let timeouts = set.collector.try_aggregate(chain, threshold, suspects)?;
                Some(TimeoutCertificate { data, timeouts })
            };
            if let Some(certificate) = aggregate(chain.quorum_threshold()) {
                let result = certificates.insert_timeout_certificate(chain, &certificate);
                return result.expect("the collector has verified the certificate");
            }
            if set.join_certificate.is_none() && !term.is_attempt() {
                set.join_certificate = aggregate(chain.fault_threshold() + 1).map(Arc::new);
            }
            if let Some(certificate) = &set.join_certificate
                && set.join_resend.poll_tick(context, interval)
            {
                let validators = chain.iter_node_ids(Role::Validator);
                let absent =
                    validators.filter(|v| !set.collector.has_signer(ValidatorIndex(v.index)));
                context.multicast(absent, Message::TimeoutJoin(certificate.clone()));
            }
        }
    }
}
