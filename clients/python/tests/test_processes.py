"""Threads, descriptors, `fork`, daemons, process pools, signals and the exit, each in a process of its own."""

import os
import signal
import subprocess
import sys
import time
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest

PROGRAM = Path(__file__).with_name("process_cases.py")


@contextmanager
def start_case(devnet, name):
    """Requires that the program succeeds and prints no error."""
    command = [sys.executable, "-W", "ignore:This process:DeprecationWarning", PROGRAM, name, devnet.directory]
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    with subprocess.Popen(command, text=True, start_new_session=True, **pipes) as process:
        try:
            yield process
            process.output, errors = process.communicate(timeout=120)
        finally:
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
    assert (process.returncode, errors) == (0, ""), errors


@pytest.mark.parametrize(
    "name",
    [
        "share_client_between_threads",
        "close_during_calls",
        "drop_clients",
        "share_low_descriptor_limit",
        "start_more_calls_than_descriptors",
        "reuse_descriptors_after_close",
        "fork_busy_client",
        "exit_forked_interpreter",
        "use_process_pools",
        "fork_during_wait",
        "call_from_every_line",
        "close_in_signal_handler",
        "wait_for_blocked_signal",
        "wait_without_free_descriptors",
    ],
)
def test_program_succeeds(devnet, name):
    with start_case(devnet, name):
        pass


@pytest.mark.parametrize("name", ["run_daemon", "detach_during_trust_write", "submit_after_main_thread"])
def test_program_settles_after_its_main_thread_has_ended(devnet, name):
    with start_case(devnet, name) as process:
        pass
    assert process.output == "settled\n"


@pytest.mark.parametrize("name", ["interrupt_wait", "interrupt_event_loop"])
def test_ctrl_c_ends_a_wait_without_a_timeout(devnet, name):
    with start_case(devnet, name) as process:
        assert process.stdout.readline() == "waiting\n"
        time.sleep(0.2)
        process.send_signal(signal.SIGINT)


def test_exit_without_close_writes_the_trust_file(devnet):
    with start_case(devnet, "exit_without_closing") as process:
        pass
    assert devnet.load_chain().trusted_block.ref.height >= int(process.output)
