//! What is derived from final blocks: a member's statement, and an auditor's export of the chain
//! with its offline replay. `docs/guides/members/members.md` and `docs/guides/auditors/auditing.md` describe their use.

mod audit;
mod cash_statement;
mod export;
mod local_day;
mod statement;

pub use audit::*;
pub use cash_statement::*;
pub use export::*;
pub use local_day::*;
pub use statement::*;
