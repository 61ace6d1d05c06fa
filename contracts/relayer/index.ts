/** Helpers for relayers. `docs/integrators/bridges.md` shows how to use them. */

export * from "./calldata.js";
export * from "./resume.js";
