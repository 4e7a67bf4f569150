//! What is derived from final blocks: a member's statement, and an auditor's export of the chain
//! with its offline replay. `docs/reference/reads.md` and `docs/reference/files.md` describe their use.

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
