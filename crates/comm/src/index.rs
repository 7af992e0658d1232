//! A map from numbers, such as steps, whose memory does not grow with its entries.
//!
//! It is a radix tree. Only the ways to the leaves that were used last are in memory, and all other
//! nodes are on disk. A node that changes is written anew, so a copy of the index stays valid.

use crate::Disk;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::io;
use twox_hash::XxHash3_64;

/// By level, the low bits in which the keys under one node may differ.
const SHIFTS: [u32; 5] = [33, 26, 19, 12, 5];
/// A reader that looks ahead and a writer each move from one leaf to the next.
const HELD_LEAVES: usize = 4;

/// Where some bytes lie, and how to tell that they came back unchanged.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Extent {
    pub offset: u64,
    pub len: usize,
    checksum: u64,
}

impl Extent {
    pub fn write(disk: &dyn Disk, bytes: &[u8]) -> io::Result<Self> {
        let (len, checksum) = (bytes.len(), XxHash3_64::oneshot(bytes));
        Ok(Self { offset: disk.append(bytes)?, len, checksum })
    }

    pub fn read(self, disk: &dyn Disk) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; self.len];
        disk.read(self.offset, &mut bytes)?;
        match XxHash3_64::oneshot(&bytes) == self.checksum {
            true => Ok(bytes),
            false => Err(io::Error::other("the disk gave back other bytes than were written")),
        }
    }

    pub fn encode(disk: &dyn Disk, value: &impl Serialize) -> io::Result<Self> {
        Self::write(disk, &postcard::to_stdvec(value).map_err(io::Error::other)?)
    }

    pub fn decode<T: DeserializeOwned>(self, disk: &dyn Disk) -> io::Result<T> {
        postcard::from_bytes(&self.read(disk)?).map_err(io::Error::other)
    }
}

/// Every call must be given the same disk.
#[derive(Clone, Serialize, Deserialize)]
pub struct Index<V> {
    root: Node<V>,
    /// A key of each leaf that is held, the latest last.
    recent: Vec<u64>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Node<V> {
    /// Unless it has changed since it was written.
    stored: Option<Extent>,
    held: Option<Box<Contents<V>>>,
}

/// A leaf has only values, and any other node only children.
#[derive(Clone, Serialize, Deserialize)]
struct Contents<V> {
    children: BTreeMap<u64, Node<V>>,
    values: BTreeMap<u64, V>,
}

impl<V> Default for Index<V> {
    fn default() -> Self {
        Self { root: Node::default(), recent: Vec::new() }
    }
}

impl<V> Default for Node<V> {
    fn default() -> Self {
        Self { stored: None, held: None }
    }
}

impl<V: Clone + Serialize + DeserializeOwned> Index<V> {
    /// It fails only if it cannot read. What the disk does not take stays in memory, so the caller
    /// should stop adding once its own writes fail.
    pub fn insert(&mut self, key: u64, value: V, disk: &dyn Disk) -> io::Result<()> {
        let mut node = &mut self.root;
        for shift in SHIFTS {
            node = node.change(disk)?.children.entry(key >> shift).or_default();
        }
        node.change(disk)?.values.insert(key, value);
        self.touch(key, disk);
        Ok(())
    }

    pub fn get(&mut self, key: u64, disk: &dyn Disk) -> io::Result<Option<V>> {
        self.touch(key, disk);
        let mut node = &mut self.root;
        for shift in SHIFTS {
            match node.open(disk)?.children.get_mut(&(key >> shift)) {
                Some(child) => node = child,
                None => return Ok(None),
            }
        }
        Ok(node.open(disk)?.values.get(&key).cloned())
    }

    /// Gives all its entries, the last first.
    pub fn visit(&self, disk: &dyn Disk, each: &mut dyn FnMut(u64, &V)) -> io::Result<()> {
        self.root.visit(disk, each)
    }

    fn touch(&mut self, key: u64, disk: &dyn Disk) {
        let [.., shift] = SHIFTS;
        self.recent.retain(|other| other >> shift != key >> shift);
        self.recent.push(key);
        if self.recent.len() > HELD_LEAVES {
            self.recent.remove(0);
            _ = self.root.keep_only(&self.recent, &SHIFTS, disk);
        }
    }
}

impl<V: Serialize + DeserializeOwned> Node<V> {
    fn open(&mut self, disk: &dyn Disk) -> io::Result<&mut Contents<V>> {
        if let (None, Some(stored)) = (&self.held, self.stored) {
            self.held = Some(stored.decode(disk)?);
        }
        let empty = || Contents { children: BTreeMap::new(), values: BTreeMap::new() }.into();
        Ok(self.held.get_or_insert_with(empty))
    }

    fn visit(&self, disk: &dyn Disk, each: &mut dyn FnMut(u64, &V)) -> io::Result<()> {
        let stored = self.stored.filter(|_| self.held.is_none());
        let read: Option<Box<Contents<V>>> = stored.map(|it| it.decode(disk)).transpose()?;
        let Some(contents) = self.held.as_ref().or(read.as_ref()) else { return Ok(()) };
        contents.values.iter().rev().for_each(|(&key, value)| each(key, value));
        contents.children.values().rev().try_for_each(|child| child.visit(disk, each))
    }

    fn change(&mut self, disk: &dyn Disk) -> io::Result<&mut Contents<V>> {
        self.open(disk)?;
        self.stored = None;
        self.open(disk)
    }

    /// Leaves to the disk all that is below it, and not on the way to one of these keys.
    fn keep_only(&mut self, keys: &[u64], shifts: &[u32], disk: &dyn Disk) -> io::Result<()> {
        let Some((held, (shift, shifts))) = self.held.as_mut().zip(shifts.split_first()) else {
            return Ok(());
        };
        for (&prefix, child) in &mut held.children {
            child.keep_only(keys, shifts, disk)?;
            if keys.iter().all(|key| key >> shift != prefix) {
                if let (Some(held), None) = (&child.held, child.stored) {
                    child.stored = Some(Extent::encode(disk, held)?);
                }
                child.held = None;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::FileDisk;
    use crate::testing::Dice;

    #[test]
    fn an_index_and_its_copies_agree_with_a_map_and_stay_small() {
        let (disk, mut dice) = (FileDisk::new(std::env::temp_dir()), Dice::new(1, 0));
        let (mut index, mut map, mut copies) = (Index::default(), BTreeMap::new(), Vec::new());
        for n in 0..200_000u64 {
            let key = if n % 500 == 0 { dice.below(n + 1) << (17 * dice.below(2)) } else { n };
            assert_eq!(index.get(key, &disk).unwrap(), map.insert(key, n));
            index.insert(key, n, &disk).unwrap();
            if n % 50_000 == 49_999 {
                assert!(postcard::to_stdvec(&index).unwrap().len() < 24 << 10);
                copies.push((index.clone(), map.clone()));
            }
        }
        for (mut index, map) in copies {
            assert!(map.iter().rev().all(|(&key, &n)| index.get(key, &disk).unwrap() == Some(n)));
        }
    }

    #[test]
    fn an_index_loses_nothing_to_a_disk_that_takes_nothing() {
        let (disk, mut index) = (FileDisk::new("/no/such/folder"), Index::default());
        (0..1000).for_each(|key| index.insert(key, key, &disk).unwrap());
        assert!((0..1000).all(|key| index.get(key, &disk).unwrap() == Some(key)));
    }
}
