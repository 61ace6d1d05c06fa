# nginx refused an oversized body without an error code

## Symptom

A model tester found this at `6d5550b`. Behind `deploy/nginx.conf`, the response was an HTML page, which the SDKs retry.

## Cause

The site had no `error_page`.

## Fix

It answers 413 with the JSON error `too_large`.

## Test

"nginx refuses an oversized body with the node's error code" in `deploy/test` shows it.
