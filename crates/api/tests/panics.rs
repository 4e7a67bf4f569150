//! The panic policy, which is global to a process.

use std::os::unix::process::ExitStatusExt;
use std::process::Command;
use std::{env, thread};

use hinterland_api::{contain_panic, install_panic_policy};

const CHILD_VARIABLE: &str = "HINTERLAND_PANIC_TEST_CHILD";
const SIGABRT: i32 = 6;

#[test]
fn only_a_panic_outside_a_request_aborts_the_process() {
    if env::var_os(CHILD_VARIABLE).is_some() {
        install_panic_policy();
        let _ = thread::spawn(|| {
            assert!(contain_panic(|| panic!("a defect in a read")).is_err());
            panic!("a violated invariant");
        })
        .join();
        return;
    }
    let mut child = Command::new("sh");
    child.args(["-c", "ulimit -c 0; exec \"$0\" --nocapture"]).arg(env::current_exe().unwrap());
    let output = child.env(CHILD_VARIABLE, "1").output().unwrap();
    assert_eq!(output.status.signal(), Some(SIGABRT), "{output:?}");
    assert!(String::from_utf8_lossy(&output.stderr).contains("a violated invariant"), "{output:?}");
}
