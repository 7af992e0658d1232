# A state has no `cached_property`

## The problem

A cache's value depends on when it was first read. A loop's body is traced once, and `when` gives a copy, so that history is lost.
Release 0.2.0 (01e2a2c) followed it in `caches.py`, of 124 lines, and in 25 more of the loop's. It probed which fields each cache rested on, and traced
bodies again. Three test models still got [another number than plain Python's](bugs/moved-parts-lost-their-caches.md), and a right one was refused.

## Options

| Option | Outcome |
|---|---|
| Carry a cache as a field | Whether it is filled can differ between turns and between branches, and a state has one structure. |
| Allow it on frozen dataclasses | Their parts may still change in place, and their methods may read other objects. |
| Refuse it on whatever is copied | Chosen. It is one test where the copy is made, so it covers loops, branches, `stop_gradient` and custom rules. |

## What it costs

Seven models in the tests were right and are now refused. `property` serves where the cache only saved work, and a field where it
kept a starting value. An object outside the state may still have caches.

## A number that becomes an array

The manual seemed to say that a loop may start from `0.0` and go on with a field. It meant the other way round: a body may return `0.0` for a field.
To spread the start over the field's shape is short, but not sound. With `s = 1.0`, the first turn of `s.sum() * field` would be too large by the field's size.
So it stays refused, and the message now gives the `eb.full` to start from.
