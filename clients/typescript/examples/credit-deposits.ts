/** The deposit loop of `docs/integrators/exchanges.md`. It prints each verified deposit, and ends once it has caught up. */

import { readFileSync } from "node:fs";

import {
  Client,
  type Cursor,
  LightClient,
  getNextCursor,
  listDeposits,
  parseTrustedState,
} from "../src/index.js";

const [statePath, account, ...urls] = process.argv.slice(2);
if (!statePath || !account) throw new Error("expected STATE_FILE ACCOUNT URL...");
const light = new LightClient(parseTrustedState(readFileSync(statePath, "utf8")), new Client(urls));
for (let cursor: Cursor = { position: 0, generation: 0 }; ;) {
  const page = await light.fetchEntries(account, cursor);
  if (page.entries.length === 0) break;
  const lines = listDeposits(page.entries, account).map(
    (deposit) => `${JSON.stringify({ ...deposit, amount: String(deposit.amount) })}\n`,
  );
  // An exchange stores the deposits and the cursor in one database transaction.
  process.stdout.write(lines.join(""));
  cursor = getNextCursor(page);
}
