# Pragma was stored as Cache-Control

Status: current.

The independent model-run check `proxy` found by reading that an upload with `Pragma: no-cache` stored `Cache-Control: no-cache`.
net/http adds that header to a request that lacks one, before any handler runs, and leaves no trace of that.

The handler now removes it unless the signature covers it (`TestPragmaIsNotStoredAsCacheControl`).

Cost: a client that sends both headers with `no-cache` and does not sign `Cache-Control` no longer stores it. Telling that case apart would need a second header parser.
