//! A type changes in the ways that types do. Either old values are read whole, or the audit says so.

use ebbtide_persist::audit::Audit;
use ebbtide_persist::{NewFields, Schema, Verdict};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

#[derive(Serialize, Deserialize)]
struct Tree {
    size: u32,
    tags: BTreeMap<(u8, String), Option<f64>>,
    nodes: Vec<Node>,
}

#[derive(Serialize, Deserialize)]
enum Node {
    Empty,
    Leaf(i32),
    Branch { below: Box<Tree>, colour: Colour },
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum Colour {
    Red,
    Black,
}

/// The schema in which version 1 is `Tree`, and version 2 is `T`.
fn after<T: DeserializeOwned>(retired: &'static [&'static str]) -> Schema {
    let first = Audit::new(&Schema::new("", "", &[])).root::<Tree>("tree").additions();
    let first = format!("{first}[1,\"release 0.0.1\",\"unit\"]\n").leak();
    let second = Audit::new(&Schema::new("", first, &[])).root::<T>("tree").additions();
    Schema::new("", format!("{first}{second}").leak(), retired)
}

fn complaints<T: DeserializeOwned>(retired: &'static [&'static str]) -> String {
    let schema = after::<T>(retired);
    let audit = Audit::new(&schema).root::<T>("tree");
    assert_eq!((schema.version(), &*audit.additions()), (2, ""));
    audit.unreadable().concat()
}

fn old_tree() -> Vec<u8> {
    let below = Tree { size: 1, tags: BTreeMap::new(), nodes: vec![Node::Empty] }.into();
    let nodes = vec![Node::Leaf(-5), Node::Branch { below, colour: Colour::Black }];
    postcard::to_stdvec(&Tree { size: 300, tags: [((200, "a".into()), Some(0.5))].into(), nodes })
        .unwrap()
}

#[test]
fn fields_and_variants_may_be_added_moved_and_widened() {
    #[derive(Debug, Default, PartialEq, Deserialize)]
    struct Tree {
        #[serde(default)]
        note: String,
        nodes: Vec<Node>,
        #[serde(rename = "size")]
        weight: Option<u64>,
        tags: BTreeMap<(u8, String), Option<f64>>,
    }
    #[derive(Debug, PartialEq, Deserialize)]
    enum Node {
        Empty { reason: Option<String> },
        New,
        Branch { colour: Colour, below: Box<Tree> },
        Leaf(i64, #[serde(default)] bool),
    }
    assert_eq!(complaints::<Tree>(&[]), "");
    let below =
        Tree { weight: Some(1), nodes: vec![Node::Empty { reason: None }], ..<_>::default() };
    let branch = Node::Branch { colour: Colour::Black, below: below.into() };
    let (nodes, tags) = (vec![Node::Leaf(-5, false), branch], [((200, "a".into()), Some(0.5))]);
    let expected = Tree { note: String::new(), nodes, weight: Some(300), tags: tags.into() };
    assert_eq!(after::<Tree>(&[]).decode::<Tree>(1, "tree", &old_tree()).unwrap(), expected);
}

#[test]
#[expect(dead_code, reason = "only the layouts matter")]
fn a_change_that_would_lose_something_fails_the_audit() {
    #[derive(Deserialize)]
    struct Renamed {
        #[serde(default)]
        weight: u32,
        tags: BTreeMap<(u8, String), Option<f64>>,
        nodes: Vec<Node>,
    }
    #[derive(Deserialize)]
    struct Grown<N, T = ()> {
        size: u32,
        tags: BTreeMap<(u8, String), Option<f64>>,
        nodes: Vec<N>,
        more: T,
    }
    #[derive(Deserialize)]
    enum Fewer {
        Empty,
        Leaf(i32),
        Branch { below: Box<Tree>, colour: OnlyRed },
    }
    #[derive(Deserialize)]
    enum OnlyRed {
        Red,
    }
    assert!(complaints::<Renamed>(&[]).contains("`Tree.size` is gone"));
    assert!(complaints::<Grown<Node, u8>>(&[]).contains("missing field `more`"));
    assert!(complaints::<Grown<Fewer, Option<u8>>>(&[]).contains("unknown variant `Black`"));
}

#[test]
fn a_retired_field_is_skipped() {
    #[derive(Deserialize)]
    struct Bare {
        size: u32,
    }
    const RETIRED: &[&str] = &["Tree.tags", "Tree.nodes"];
    assert_eq!(complaints::<Bare>(RETIRED), "");
    assert_eq!(after::<Bare>(RETIRED).decode::<Bare>(1, "tree", &old_tree()).unwrap().size, 300);
}

#[test]
fn an_unknown_version_or_a_value_that_does_not_fit_is_not_damage() {
    let (schema, bytes) = (after::<(Tree, u8)>(&[]), old_tree());
    let verdict =
        |version, bytes| Verdict::of(&schema.decode::<Tree>(version, "tree", bytes).err().unwrap());
    assert_eq!([verdict(0, &bytes), verdict(3, &bytes)], [Verdict::Stop; 2]);
    assert!((0..bytes.len()).all(|len| verdict(1, &bytes[..len]) == Verdict::Stop));
}

/// A later `Tree`.
#[derive(Default, Serialize, Deserialize)]
struct Later {
    #[serde(default)]
    note: String,
    nodes: Vec<LaterNode>,
    size: Option<u64>,
    tags: BTreeMap<(u8, String), Option<f64>>,
}

#[derive(Serialize, Deserialize)]
enum LaterNode {
    Empty { reason: Option<Colour> },
    New,
    Branch { colour: Colour, below: Box<Later> },
    Leaf(i64, #[serde(default)] bool),
}

fn later_tree(note: &str) -> Later {
    let nodes = vec![LaterNode::Empty { reason: None }];
    let below = Later { size: Some(1), nodes, ..Later::default() }.into();
    let nodes =
        vec![LaterNode::Leaf(-5, false), LaterNode::Branch { colour: Colour::Black, below }];
    Later {
        note: note.into(),
        nodes,
        size: Some(300),
        tags: [((200, "a".into()), Some(0.5))].into(),
    }
}

#[test]
fn a_value_is_written_as_the_last_release_would_have_or_is_refused() {
    let schema = after::<Later>(&[]);
    let write = |tree: Later, new_fields| {
        let bytes = postcard::to_stdvec(&tree).unwrap();
        schema.write_older(1, "tree", &bytes, new_fields).map_err(|why| why.to_string())
    };
    assert_eq!(schema.last_release(), Some(1));
    assert_eq!(write(later_tree("new"), NewFields::Dropped), Ok(old_tree()));
    assert_eq!(write(later_tree(""), NewFields::Refused), Ok(old_tree()));
    assert!(write(later_tree("new"), NewFields::Refused).unwrap_err().contains("no `note`"));
    let with_variant = Later { nodes: vec![LaterNode::New], ..later_tree("") };
    assert!(write(with_variant, NewFields::Dropped).unwrap_err().contains("no `New`"));
}

#[test]
fn a_change_that_the_last_release_could_not_read_fails_the_audit() {
    fn complaints<T: Serialize + DeserializeOwned>(retired: &'static [&'static str]) -> String {
        Audit::new(&after::<T>(retired)).shared::<T>("tree").unreadable().concat()
    }
    #[derive(Serialize, Deserialize)]
    struct Bare {
        size: u32,
    }
    assert_eq!(complaints::<Later>(&[]), "");
    assert!(complaints::<Bare>(&["Tree.tags", "Tree.nodes"]).contains("it needs `tags`"));
}

#[test]
fn a_later_version_is_read_once_its_schema_is_learnt() {
    #[derive(Deserialize)]
    struct Bare {
        size: Option<u64>,
    }
    let (own, bytes) = (Schema::new("", "", &[]), postcard::to_stdvec(&later_tree("new")).unwrap());
    assert!(!own.reads(2) && own.decode::<Bare>(2, "tree", &bytes).is_err());
    own.learn(after::<Later>(&[]).text().into()).unwrap();
    assert!(own.reads(2));
    assert_eq!(own.decode::<Bare>(2, "tree", &bytes).unwrap().size, Some(300));
}
