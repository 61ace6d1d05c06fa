# Unread OPTIONS responses were outside the memory budget

A model tester set `cors_origins`, sent OPTIONS requests on 400 HTTP/2 connections and read nothing. The node grew to 1.4 GiB.

The CORS layer answers OPTIONS itself, and it was outside the code that charges requests and responses. It is now inside that code, and
still outside the admission, so a page can read a 429. The same run peaks at 247 MiB.

`unread_preflight_responses_count_against_the_memory_budget` shows it. A first version of the test waited for a closed connection,
which the unfixed node produced too, so it now waits for the budget's refusals.
