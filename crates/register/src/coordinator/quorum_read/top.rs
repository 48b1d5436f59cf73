//! Reading whichever register of a name [stands highest](crate::coordinator::tops).

use super::{Finding, QuorumRead};
use crate::coordinator::calls::Calls;
use crate::coordinator::tops::Tops;
use crate::key;
use crate::message::Refusal;

impl QuorumRead<'_> {
    /// Like [`run`](Self::run), for a key that stands for a name's [top](key::top). The finding is of the register that
    /// is there, or is empty and still has that key if the members' answers cannot be compared.
    pub async fn run_on_top(&mut self) -> Result<Finding, Refusal> {
        let null = key::null_of(self.key);
        self.calls.tops = Some(Box::new(Tops::new(null.clone())));
        let outcome = self.run().await;
        let Calls { route, tops, .. } = &self.calls;
        let Some(tops) = tops.as_ref().filter(|it| it.are_in_order()) else {
            return Ok(Finding::of(self.key.clone(), route.clone(), None));
        };
        let finding = outcome?;
        let Some(stat) = finding.holding else { return Ok(Finding { key: null, ..finding }) };
        let key = self.calls.register_of(self.key, stat.version).clone();
        if tops.is_committed(route, &key, stat) {
            self.coordinator.committed.insert(&key, stat.version);
        }
        Ok(Finding { key, ..finding })
    }
}
