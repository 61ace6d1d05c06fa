# One response of an object store aborted every node that used it

A model tester's mock server sent a short 403 with a `Content-Length` of 2^50. All four validators aborted in the allocator. An endless chunked error took three times its size in memory.

**Cause.** `object_store` reserves the stated length, and collects errors and listings without a limit. The node's own limits covered only successful reads of an object.

**Fix.** The HTTP service under the library limits every body and its size hint: 64 KiB for an error, 2 MiB for a listing, and the requested or stated length for an object. Reading the library's source showed two more
inputs. A `Content-Range` that ends at 2^64 - 1 overflows its parser, which aborts with `overflow-checks`, and a listing could hold one name of 2 MiB on each page. Both are refused.

I expected a body with both a length and chunks to pass the stated length. `hyper` drops the length in that case, and the library then refuses the response.

**Test.** `an_endless_response_ends_at_its_limit_whatever_length_it_states`.
