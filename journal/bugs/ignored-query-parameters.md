# Routes ignored each other's query parameters

A model tester requested `/v1/accounts/ID?log_size=1`, and got the present balance. All routes shared one list of parameters.

The router now refuses a parameter that the route's OpenAPI declaration lacks. A client that sent one gets `invalid_request`.

`bad_input_gets_a_stable_error_that_names_its_cause` has two such requests.
