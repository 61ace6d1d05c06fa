/** A separate entry point, because only this module of the package needs a file system. */

import { existsSync, realpathSync, statSync } from "node:fs";

/** Returns the conflict file that `handoff light-client` wrote beside `statePath` or its link's target. */
export function findEvidencePath(statePath: string): string | undefined {
  // A pipe or an unlinked file has no target path.
  const stats = statSync(statePath);
  const targetPath = stats.isFile() && stats.nlink > 0 ? realpathSync(statePath) : statePath;
  return [statePath, targetPath].map((prefix) => `${prefix}.evidence.json`).find(existsSync);
}
