//! Aggregates timeouts. Every leader does so in every term, so one honest leader suffices.

use std::collections::BTreeMap;
use std::sync::Arc;

use hinterland_types::{Role, Term, TimeoutCertificate, TimeoutData, ValidatorIndex};

use super::collector::{SignatureCollector, Suspects};
use crate::context::{Context, PeerError, Ticker};
use crate::replica::Replica;
use crate::{Instant, Message, Timeout};

/// The timeouts for one term.
struct TimeoutSet {
    collector: SignatureCollector,
    updated_at: Instant,
    join_certificate: Option<Arc<TimeoutCertificate>>,
    join_resend: Ticker,
    suspect_check: Ticker,
}

#[derive(Default)]
pub(super) struct TimeoutAggregator {
    sets: BTreeMap<Term, TimeoutSet>,
}

impl TimeoutAggregator {
    pub fn handle_timeout(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        suspects: &Suspects,
        sender: ValidatorIndex,
        timeout: &Timeout,
    ) -> Result<(), PeerError> {
        let chain = context.chain;
        replica.merge_progress(chain, &timeout.progress)?;
        if replica.certificates().is_ahead_of(&timeout.progress) {
            replica.send_progress(context, sender.into());
        }

        let current_term = replica.certificates().term();
        let last_term = Term(current_term.0 + 2 * chain.rotation_length());
        if timeout.term > current_term && timeout.term <= last_term {
            let now = context.now.monotonic;
            let data = TimeoutData { epoch: chain.epoch(), term: timeout.term };
            let set = self.sets.entry(timeout.term).or_insert_with(|| TimeoutSet {
                collector: SignatureCollector::new(chain, &data),
                updated_at: now,
                join_certificate: None,
                join_resend: Ticker::default(),
                suspect_check: Ticker::starting_at(now + context.timing.resend_interval),
            });
            set.updated_at = now;
            set.collector.insert_share(sender, timeout.share, suspects);
        }
        Ok(())
    }

    pub fn advance(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        suspects: &mut Suspects,
    ) {
        let (chain, interval) = (context.chain, context.timing.resend_interval);
        // Validators repeat a timeout while its cause lasts, so an idle set is obsolete.
        let (current_term, now) = (replica.certificates().term(), context.now.monotonic);
        self.sets.retain(|&term, set| term > current_term && now < set.updated_at + interval * 4);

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
                let result = replica.insert_timeout_certificate(chain, &certificate);
                result.expect("the collector has verified the certificate");
                return context.broadcast(replica.create_progress_message());
            }
            if set.join_certificate.is_none() {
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
