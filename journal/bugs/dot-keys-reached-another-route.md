# TypeScript requested another route for the state keys `.` and `..`

**Found by** two model testers, by reading. `fetch` removes those segments in any encoding. `getStateValue(".")` thus got `unknown_route`, and the proof of `.` was requested as the value of the key `proof`. No wrong value could
verify, since the light client checks the page against the caller's key, but the errors blamed the nodes.

**Fix.** The SDK throws a `RangeError` that names the key, also for the empty one. Reading such a key with `fetch` would need a route with the key in its query, which is a new feature. The Rust client does not normalize paths.

**Test.** "a key that a URL cannot express is refused, and not reported as absent".
