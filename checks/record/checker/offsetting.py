"""Finds the cycles among queued transfers that docs/queue.md requires offsetting to consider."""

import collections
from collections.abc import Callable
from typing import NamedTuple


class Edge(NamedTuple):
    debit_id: int
    credit_id: int
    amount: int


def find_cyclic_indexes(edges: list[Edge]) -> set[int]:
    """Returns the indexes of the edges whose debit account is reachable from their credit account."""
    successors: dict[int, set[int]] = collections.defaultdict(set)
    for edge in edges:
        successors[edge.debit_id].add(edge.credit_id)
    reachable: dict[int, set[int]] = {}
    for start_id in {edge.credit_id for edge in edges}:
        visited, frontier = set[int](), {start_id}
        while frontier:
            visited |= frontier
            frontier = {other for account_id in frontier for other in successors[account_id]} - visited
        reachable[start_id] = visited
    return {index for index, edge in enumerate(edges) if edge.debit_id in reachable[edge.credit_id]}


def find_funded_cycle_edges(edges: list[Edge], get_available: Callable[[int], int]) -> list[Edge]:
    """Returns a non-empty list exactly if some cycle can settle with one credit and one debit per account.

    Each remaining edge is funded by a remaining one, so they contain a closed walk. Where that visits an account
    twice, its larger credit funds both debits, so the walk contains a simple cycle.
    """
    while True:
        max_credits: dict[int, int] = {}
        for edge in edges:
            max_credits[edge.credit_id] = max(max_credits.get(edge.credit_id, 0), edge.amount)
        funded = [
            edge
            for edge in edges
            if edge.debit_id in max_credits and get_available(edge.debit_id) + max_credits[edge.debit_id] >= edge.amount
        ]
        if len(funded) == len(edges):
            return funded
        edges = funded
