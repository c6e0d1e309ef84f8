# Throughput and isolation in an overloaded group

## Problem

At four times the capacity, goodput was 52 to 67%. A flood on ordinary connections was not isolated at all, and a returning region made the new owner reject its own clients.
