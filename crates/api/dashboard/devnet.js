// A devnet for one test. HINTERLAND names the binary.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { existsSync, mkdtempSync, readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";

export const binary = process.env.HINTERLAND ?? "../../../target/release/hinterland";
const FAULTY_HOST_SOURCE = "../../cli/tests/end_to_end/faulty_host.c";

export class Devnet {
  parentDirectory = mkdtempSync(join(tmpdir(), "hinterland-dashboard-"));
  directory = join(this.parentDirectory, "net");

  /**
   * @param {string} options
   * @param {NodeJS.ProcessEnv} [variables]
   */
  start(options, variables) {
    this.runCommand(`up --leaders 2 --participants 3 ${options}`, variables);
  }

  /**
   * Leaves stopped nodes with new data directories, whose genesis time is in one hour.
   * @param {string} options
   */
  createBeforeGenesis(options) {
    this.start(options, { LD_PRELOAD: this.compileFaultyHost(), CLOCK_OFFSET_MS: "3600000" });
    this.runCommand("down");
    // A watermark would show that the keys have voted, so the validators would count as rolled back.
    const keyDirectory = join(this.directory, "keys");
    for (const name of readdirSync(keyDirectory)) if (name.endsWith(".epochs")) rmSync(join(keyDirectory, name));
    for (const { name, data_directory } of this.listNodes()) {
      rmSync(data_directory, { recursive: true });
      execFileSync(binary, ["init", "--config", join(this.directory, `config/${name}.toml`)], { stdio: "pipe" });
    }
  }

  startAllNodes() {
    this.runCommand(["start", ...this.listNodes().map((node) => node.name)].join(" "));
  }

  /**
   * Restarts the nodes, and returns the function that sets their clocks back by 60 s.
   * @param {string[]} names
   */
  prepareClockStep(...names) {
    const stepFile = join(this.directory, `clock-step-${names[0]}`);
    this.signalNodes("SIGKILL", ...names);
    this.runCommand(`start ${names.join(" ")}`, { LD_PRELOAD: this.compileFaultyHost(), CLOCK_STEP_FILE: stepFile });
    return () => writeFileSync(stepFile, "");
  }

  waitUntilHealthy() {
    execFileSync(binary, ["status", "--genesis", join(this.directory, "genesis.json"), "--wait-s", "60"], { stdio: "pipe" });
  }

  compileFaultyHost() {
    const library = join(this.parentDirectory, "faulty_host.so");
    if (!existsSync(library)) execFileSync("cc", ["-shared", "-fPIC", FAULTY_HOST_SOURCE, "-o", library]);
    return library;
  }

  stop() {
    this.runCommand("down");
    rmSync(this.parentDirectory, { recursive: true });
  }

  /**
   * @param {string} command A subcommand of `devnet` and its arguments
   * @param {NodeJS.ProcessEnv} [variables]
   */
  runCommand(command, variables) {
    const env = { ...process.env, ...variables };
    execFileSync(binary, ["devnet", ...command.split(" "), "--dir", this.directory], { stdio: "pipe", env });
  }

  /** @returns {{name: string, role: string, pid: number, api_url: string, data_directory: string}[]} */
  listNodes() {
    return JSON.parse(readFileSync(join(this.directory, "devnet.json"), "utf8")).nodes;
  }

  /** @param {string} name */
  findNode(name) {
    return this.listNodes().find((node) => node.name === name) ?? assert.fail(`${name} does not exist`);
  }

  /**
   * @param {string} signal
   * @param {string[]} names
   */
  signalNodes(signal, ...names) {
    for (const name of names) process.kill(this.findNode(name).pid, signal);
  }
}
