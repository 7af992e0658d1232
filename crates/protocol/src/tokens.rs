//! Which users' tokens are void.
//!
//! A token carries its user's revocations as they were when it was granted, and is void once there is
//! one that it lacks. So no clock decides, and histories that have parted need only be added up.

use crate::credentials::{ADMIN, NAMESAKE};
use crate::{Error, Result};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Above every date, by which the first releases numbered tokens and revocations.
pub const PAST_ALL_DATES: u64 = 1 << 62;
/// Stands for the era in the revocations of the releases up to 0.3.0, which named none.
const NO_ERA: u64 = 0;
const AWAITED: u64 = 1;
/// The number of a former member's entry, once it is no longer waited for.
pub const HEARD: u64 = 2;

/// Names the ledger that granted a token, or one life of that ledger.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Issuer(pub u64);

impl Issuer {
    /// That of the tokens which name none.
    pub const RELEASES: Self = Self(0);

    /// A list that includes this issuer's revocations has an entry of this name.
    pub fn entry(self) -> String {
        format!("~{:016x}", self.0)
    }
}

/// What a token says of the moment at which it was granted.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Grant {
    /// Another ledger honours the token only with this one's revocations.
    pub ledger: Issuer,
    /// The tokens of the releases up to 0.3.0 have none, and go by their numbers.
    pub life: Option<Issuer>,
    /// The number of the user's last revocation in each era.
    pub seen: BTreeMap<u64, u64>,
}

/// Who has shown a token.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Bearer {
    /// The name in the token, which its revocation has too.
    pub user: String,
    /// The token's number, which is above those of the revocations before it. The nodes' own token
    /// has none, and cannot be revoked.
    pub granted: Option<u64>,
    #[serde(default)]
    pub grant: Grant,
}

impl Bearer {
    /// With a token that has no more than a number.
    pub fn new(user: &str, granted: Option<u64>) -> Self {
        Self { user: user.into(), granted, grant: Grant::default() }
    }

    /// Under which name the ledger knows the bearer. Only the nodes' own token is the operator's.
    pub fn account(&self) -> &str {
        if self.user == ADMIN && self.granted.is_some() { NAMESAKE } else { &self.user }
    }

    /// The part of the token that is signed.
    pub(crate) fn claim(&self) -> String {
        let Grant { ledger, life, seen } = &self.grant;
        let seen = seen.iter().flat_map(|(&era, &number)| [era, number]);
        let fields = [ledger.0].into_iter().chain(life.map(|life| life.0)).chain(seen);
        let fields = Vec::from_iter(fields.map(|field| format!("{field:016x}")));
        format!("{}:{}:{}", self.user, self.granted.unwrap_or(0), fields.join(":"))
    }

    pub(crate) fn of_claim(claim: &str) -> Option<Self> {
        let mut fields = claim.split(':');
        let (user, granted) = (fields.next()?, fields.next()?.parse().ok()?);
        let fields = fields.map(|field| u64::from_str_radix(field, 16).ok());
        let mut fields = fields.collect::<Option<Vec<_>>>()?.into_iter();
        let grant = Grant {
            ledger: fields.next().map_or(Issuer::RELEASES, Issuer),
            life: fields.next().map(Issuer),
            seen: std::iter::from_fn(|| fields.next().zip(fields.next())).collect(),
        };
        Some(Self { grant, ..Self::new(user, (granted > 0 || user != ADMIN).then_some(granted)) })
    }

    /// Whether the token lacks this revocation.
    fn lacks(&self, era: u64, number: u64) -> bool {
        self.granted.is_some_and(|granted| match (self.grant.life, era, number) {
            // After a return to a backup, a release may have revoked by its date a token that is past all dates.
            (None, NO_ERA, ..PAST_ALL_DATES) => granted % PAST_ALL_DATES <= number,
            (None, NO_ERA, _) => granted <= number,
            _ => self.grant.seen.get(&era) < Some(&number),
        })
    }
}

/// All that bears on tokens, as named numbers that only rise. It is one list, so that no copy of it
/// has one part without the others. Entries are handed on in the order of their names:
///
/// | Name | Number |
/// |---|---|
/// | `!REVOCATION~ISSUER` | How far that revocation spares the issuer's tokens |
/// | `USER`, `USER~ERA` | The user's last revocation under a release, or in that era |
/// | `{ROUND}ADDRESS` | Whether a member of a lost ledger has yet to give its list |
/// | `~ISSUER` | 0. The list includes that issuer's revocations. |
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Revoked(BTreeMap<String, u64>);

impl Revoked {
    pub fn name(user: &str, era: u64) -> String {
        if era == NO_ERA { user.into() } else { format!("{user}~{era:016x}") }
    }

    /// Undoes [`Self::name`].
    pub fn user_and_era(name: &str) -> (&str, u64) {
        let (user, era) = name.split_once('~').unwrap_or((name, ""));
        (user, u64::from_str_radix(era, 16).unwrap_or(NO_ERA))
    }

    fn exemption(name: &str, issuer: Issuer) -> String {
        format!("!{name}{}", issuer.entry())
    }

    pub fn get(&self, name: &str) -> Option<u64> {
        self.0.get(name).copied()
    }

    pub fn raise(&mut self, name: String, number: u64) {
        let known = self.0.entry(name).or_default();
        *known = number.max(*known);
    }

    pub fn add(&mut self, other: &Self) {
        other.0.iter().for_each(|(name, &number)| self.raise(name.clone(), number));
    }

    /// The entries that are news to another list, in order.
    pub fn beyond(&self, other: &Self) -> Vec<(String, u64)> {
        let news = self.0.iter().filter(|&(name, &number)| other.get(name) < Some(number));
        news.map(|(name, &number)| (name.clone(), number)).collect()
    }

    pub fn covers(&self, issuer: Issuer) -> bool {
        self.0.contains_key(&issuer.entry())
    }

    fn starting_with(&self, prefix: String) -> impl Iterator<Item = (&String, &u64)> {
        self.0.range(prefix.clone()..).take_while(move |(name, _)| name.starts_with(&prefix))
    }

    /// The number of the user's last revocation in each era.
    pub fn of(&self, user: &str) -> BTreeMap<u64, u64> {
        let all = self.starting_with(format!("{user}~")).chain(self.0.get_key_value(user));
        all.map(|(name, &number)| (Self::user_and_era(name).1, number)).collect()
    }

    /// Whether one of the bearer's revocations voids the token.
    pub fn voids(&self, bearer: &Bearer, era: u64, number: u64) -> bool {
        let spares = |issuer| {
            self.get(&Self::exemption(&Self::name(&bearer.user, era), issuer)) >= Some(number)
        };
        let Grant { ledger, life, .. } = bearer.grant;
        bearer.lacks(era, number) && !spares(ledger) && !life.is_some_and(spares)
    }

    pub fn check(&self, bearer: &Bearer) -> Result<()> {
        match self.of(&bearer.user).into_iter().any(|(era, n)| self.voids(bearer, era, n)) {
            true => Err(Error::revoked()),
            false => Ok(()),
        }
    }

    /// Notes that the node at this address may know of more revocations. `round` is drawn.
    pub fn await_member(&mut self, round: u64, address: &str, is_same_ledger: bool) {
        let mark = if is_same_ledger { "=" } else { "" };
        self.raise(format!("{{{mark}{round:016x}}}{address}"), AWAITED);
    }

    /// Whether such an entry is of a ledger that kept its id, and so concerns its own tokens too.
    pub fn is_of_same_ledger(name: &str) -> bool {
        name.starts_with("{=")
    }

    /// The name and the address of each entry that neither list has as heard.
    pub fn awaited(&self, other: &Self) -> Vec<(String, String)> {
        let names = [self, other].into_iter().flat_map(|list| list.starting_with("{".into()));
        let open = names.filter(|(name, _)| self.get(name).max(other.get(name)) == Some(AWAITED));
        let open =
            open.filter_map(|(name, _)| Some((name.clone(), name.split_once('}')?.1.into())));
        Vec::from_iter(BTreeMap::from_iter(open))
    }

    /// For a backup, whose next cluster has other machines.
    pub fn without_members(mut self) -> Self {
        self.0.retain(|name, _| !name.starts_with('{'));
        self
    }

    /// Has the revocations that a backup or a late node is about to bring spare the tokens of an
    /// issuer, if that has granted none until after them.
    pub fn exempt(&mut self, issuer: Issuer, backup: &Self) {
        if issuer == Issuer::RELEASES || backup.covers(issuer) || !self.covers(issuer) {
            return;
        }
        for (name, number) in backup.beyond(self) {
            let exemption = Self::exemption(&name, issuer);
            let is_revocation = crate::account::check_name(Self::user_and_era(&name).0).is_ok();
            // What an earlier revocation of that name has voided stays void.
            if is_revocation && self.get(&name) <= self.get(&exemption) {
                self.raise(exemption, number);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list(entries: &[(String, u64)]) -> Revoked {
        Revoked(entries.iter().cloned().collect())
    }

    fn grant(list: &mut Revoked, ledger: u64) -> Bearer {
        let (ledger, life) = (Issuer(ledger), Issuer(!ledger));
        [ledger, life].into_iter().for_each(|issuer| list.raise(issuer.entry(), 0));
        let grant = Grant { ledger, life: Some(life), seen: list.of("eve") };
        Bearer::of_claim(&Bearer { grant, ..Bearer::new("eve", Some(u64::MAX)) }.claim()).unwrap()
    }

    #[test]
    fn a_releases_revocation_voids_the_tokens_from_before_its_date() {
        let bearer = Bearer::new("eve", Some(PAST_ALL_DATES + 1000));
        let untils = [999, 1001, PAST_ALL_DATES + 999, PAST_ALL_DATES + 1001];
        let works = |until| list(&[("eve".into(), until)]).check(&bearer).is_ok();
        assert_eq!(untils.map(works), [true, false, true, false]);
    }

    #[test]
    fn a_revocation_that_a_token_lacks_voids_it_whatever_their_numbers() {
        let mut known = list(&[(Revoked::name("eve", 1), 900), (Revoked::name("eve2", 2), 5)]);
        let bearer = grant(&mut known, 7);
        assert!(known.check(&bearer).is_ok());
        for era in [NO_ERA, 2] {
            let mut later = known.clone();
            later.raise(Revoked::name("eve", era), 1);
            assert!(later.check(&bearer).is_err());
        }
    }

    #[test]
    fn a_restored_revocation_spares_only_the_new_ledgers_standing_tokens() {
        let (mut old, mut new) = (Revoked::default(), Revoked::default());
        let first = grant(&mut old, 1);
        old.raise(Revoked::name("eve", 10), 50);
        let second = grant(&mut new, 2);
        new.raise(Revoked::name("eve", 20), 40);
        let third = grant(&mut new, 2);
        new.exempt(Issuer(2), &old);
        new.add(&old);
        assert_eq!([&first, &second, &third].map(|it| new.check(it).is_ok()), [false, false, true]);

        let mut sequel = new.clone();
        sequel.raise(Revoked::name("eve", 30), 1);
        new.exempt(Issuer(2), &sequel);
        new.add(&sequel);
        assert!(new.check(&third).is_err());
    }
}
