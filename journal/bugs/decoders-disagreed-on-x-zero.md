# The two point decoders disagreed on x = 0

**Found by** a model that read the code.

**Cause.** blst reports the two points of order 3 as outside the group. `decompress` accepted them as curve points, and `deserialize` did not. Dealings may have torsion,
so two dealers could make a valid partial sum contain such a point. An aggregator would then have excluded the honest relay that sent it. That sequence was not run.

**Fix.** Both decoders accept every curve point. The subgroup checks and the projection are unchanged.

**Test.** `both_encodings_accept_the_points_with_x_equal_to_zero` in `crates/crypto/src/curve/tests.rs`.
