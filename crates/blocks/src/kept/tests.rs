use super::*;
use parking_lot::Mutex;

/// It takes only one write.
#[derive(Default)]
struct Disk(Mutex<Vec<u8>>);

impl Keep for Disk {
    fn write(&self, bytes: &[u8]) -> Option<u64> {
        let held = &mut *self.0.lock();
        held.is_empty().then(|| *held = [&[0; 8], bytes].concat()).map(|()| 8)
    }

    fn read(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        io::Read::read_exact(&mut self.0.lock().get(offset as usize..).unwrap_or_default(), bytes)
    }

    fn expect(&self, _offset: u64, _bytes: u64) {}

    fn set_note(&self, _step: u64, _note: Vec<u8>) -> io::Result<()> {
        unreachable!("there is no catalogue")
    }

    fn note(&self, _step: u64) -> io::Result<Option<Vec<u8>>> {
        unreachable!("there is no catalogue")
    }
}

/// Two fields, of whose three patches the second has no cells.
const STRIPS: [[usize; 2]; 4] = [[0, 0], [0, 2], [1, 0], [1, 2]];

fn strip([field, patch]: [usize; 2], base: f64) -> Vec<u8> {
    (base + (3 * field + patch) as f64).to_le_bytes().repeat(6 + patch)
}

fn written(disk: &Disk, base: f64) -> [Kept; 2] {
    let kept = [Kept::new(), Kept::new()];
    let strips = |field| (0..3).map(|it| (it != 1).then(|| strip([field, it], base))).collect();
    write(disk, &[0, 1].map(|field| (&kept[field], strips(field))));
    kept
}

/// Gives how many strips were refused. The others must be right.
fn refusals(disk: &Disk, kept: &[Kept; 2]) -> usize {
    let is_refused = |&&[field, patch]: &&[usize; 2]| {
        let (entry, table) = (kept[field].entry.get().copied(), OnceLock::new());
        match (Found { entry, patches: 3, table }).read(disk, patch) {
            Ok(read) => assert_eq!(read[..], strip([field, patch], 0.5)[..]),
            Err(Fault::Damaged) => return true,
            Err(fault) => panic!("{fault}"),
        }
        false
    };
    STRIPS.iter().filter(is_refused).count()
}

#[test]
fn a_batch_takes_one_write_and_is_lost_if_that_fails() {
    let disk = Disk::default();
    let kept = written(&disk, 0.5);
    assert!(kept.iter().all(Kept::is_whole));
    assert_eq!(refusals(&disk, &kept), 0);
    assert!(!written(&disk, 0.5).iter().any(Kept::is_whole));
}

#[test]
fn every_damaged_missing_or_foreign_byte_is_found() {
    let (disk, other) = (Disk::default(), Disk::default());
    let (kept, sound) = (written(&disk, 0.5), disk.0.lock().clone());
    for at in 8..sound.len() {
        *disk.0.lock() = sound.clone();
        disk.0.lock()[at] ^= 1 << (at % 8);
        assert!(refusals(&disk, &kept) > 0, "flipped at {at}");
        *disk.0.lock() = sound[..at].into();
        assert!(refusals(&disk, &kept) > 0, "cut at {at}");
    }
    written(&other, 100.0);
    assert_eq!(refusals(&other, &kept), STRIPS.len());
}
