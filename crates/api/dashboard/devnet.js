// A devnet for one test. HINTERLAND names the binary.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";

const binary = process.env.HINTERLAND ?? "../../../target/release/hinterland";

export class Devnet {
  directory = mkdtempSync(join(tmpdir(), "hinterland-dashboard-"));

  /** @param {string} options */
  start(options) {
    this.runCommand(`up --leaders 2 --participants 3 ${options}`);
  }

  stop() {
    this.runCommand("down");
    rmSync(this.directory, { recursive: true });
  }

  /** @param {string} command A subcommand of `devnet` and its arguments */
  runCommand(command) {
    execFileSync(binary, ["devnet", ...command.split(" "), "--dir", this.directory], { stdio: "pipe" });
  }

  /** @returns {{name: string, role: string, pid: number, api_url: string}[]} */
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
