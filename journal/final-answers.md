# Making every answer to a write final

## Problem

Version 0.3 could answer a write with `UPDATE 0` or `23514`, and apply it afterwards. Restarting both workers of
64 shards under queued conditional writes showed it within a few rounds (`test_write_answers.py`).

A retry reused its request's sequence. When a restarted worker got a new leader epoch, the coordinator sent a second
attempt on the same connection, took the first attempt's `WRONG_LEADER` for the second's, and sent a third. It then
accepted the second's answer. Only writes with an effect stored a result, so the third attempt ran again.

## Options

| option | verdict |
|---|---|
| Log every answer, also without effect | It turns each refused write into a log sync on two workers. A cancelled write must also be answered while a long statement or a handover forbids logging. Not built. |
| Log only the answers to retries | The same obstacle, and a first attempt's answer would still depend on the coordinator. Not built. |
| An attempt number in requests and responses | It must pass through each of the dozen places that build a response. Not built. |
| A new sequence for each attempt, and `first_sequence` on retries | Chosen. Reads already worked so. A first attempt gains no byte, and no response changes. |
| Keep answers without effect in the leader's memory | Also chosen, so that no duplicate runs whatever the order of attempts. |

## Why memory is enough across failovers

The coordinator accepts only its latest attempt's answer. Every earlier attempt carries an epoch that is at most the
answering leader's, so every later leader refuses it. The answering leader gives it the remembered answer.

A write that is cancelled because its connection closed must not be remembered: its retry would get `57014`, although
no client cancelled it.
